import json,glob,numpy as np
hosts=[[json.loads(l) for l in open(p)][8:-1] for p in glob.glob('/tmp/trace/*')]
steps=list(zip(*hosts)); names=[n for n in steps[0][0]['o'] if n and len({r[0]['o'][n] for r in steps})>1]
X=np.array([[1]+[r[0]['o'][n] for n in names] for r in steps],float)
keys=['first on_input','last on_owner','last on_peer','last on_noted','last on_propose','last _adopt','last on_preview','last on_previewed','last on_input','last on_seal','last STEP']
print(' '*6+''.join(f"{k.replace('last ','').replace('on_','')[:9]:>10}" for k in keys))
cols=[]
for k in keys:
    y=np.array([ (np.mean if k=='last STEP' else max if k[0]=='l' else min)([h[k] for h in r if k in h] or [0]) for r in steps]); y=np.minimum(y,np.quantile(y,.95))
    b=np.linalg.lstsq(X,y,rcond=None)[0]; cols.append(b); se=(y-X@b).std()*2/len(y)**.5
for i,n in enumerate(['base']+names): print(f"{n:6}"+''.join(f"{c[i]:10.1f}" for c in cols))
print('se %.1f'%se)
