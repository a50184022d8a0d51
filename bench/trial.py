import json,glob,collections,numpy as np,sys,os
from turncoat import exp
by=collections.defaultdict(list)
for f in glob.glob(sys.argv[1]+'/machines/*/runs/*/phases.jsonl'):
    for j in map(json.loads,open(f)): by[j['step']].append(list(j['ms'].values()))
rows=[(exp.block(s//3),np.mean(v,0).tolist()) for s,v in by.items() if s>8 and s%3]
with open('trial-rows.jsonl','a') as f: f.writelines(json.dumps([os.environ.get('SEED','0'),*r])+'\n' for r in rows)
rows=[json.loads(l) for l in open('trial-rows.jsonl')]
cols=[(k,l) for k,v in exp.LEVELS.items() for l in v[1:]]; seeds=sorted({r[0] for r in rows})
X=np.array([[r[0]==s for s in seeds]+[r[1][k]==l for k,l in cols] for r in rows],float); Y=np.array([r[2] for r in rows])
Y=np.c_[Y[:,:5].sum(1),Y]; Y=np.minimum(Y,np.percentile(Y,95,axis=0))
B=np.linalg.lstsq(X,Y,rcond=None)[0]; se=np.sqrt(np.diag(np.linalg.pinv(X.T@X)))*(Y-X@B)[:,0].std()
print(len(rows),'total send craft ext comb build audit commit')
for n,b,e in zip(seeds+cols,B,se): print(*n,f'±{e:.0f}',*[f'{x:.0f}' for x in b])
