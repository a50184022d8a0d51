import sys,os,time,json,zlib,hashlib
OPTS=os.environ.get("XO","").split(",")
cur={}
def on(n): return cur.get(n,0)
def install():
    from turncoat.protocol.duty import Duty
    from turncoat.protocol.host import Host
    f=open(f"/tmp/trace/{os.getpid()}","a",buffering=1<<16)
    st={"t":0}
    def wrap(c,n):
        o=getattr(c,n)
        def w(self,*a,**k):
            t=time.monotonic()
            if n=="on_built":
                if st["t"]:
                    st["last STEP"]=(t-st["t"])*1000
                    f.write(json.dumps({"o":dict(cur),**{k:v for k,v in st.items() if k!="t"}})+"\n"); f.flush()
                st.clear(); st["t"]=t
                for x in OPTS: cur[x]=1 if x.endswith("!") else hashlib.md5(f"{x}{self.step}".encode()).digest()[0]&1
                for x in OPTS:
                    if x.endswith("!"): del cur[x]; cur[x[:-1]]=1
            r=o(self,*a,**k)
            ms=(time.monotonic()-st["t"])*1000
            st.setdefault("first "+n,ms); st["last "+n]=ms
            return r
        setattr(c,n,w)
    for n in "on_built on_peer on_owner on_noted on_propose".split(): wrap(Duty,n)
    for n in "on_input on_recomputed on_seal _adopt on_preview on_previewed".split(): wrap(Host,n)
